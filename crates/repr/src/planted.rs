//! Deliberate bugs that prove the history checker can fail.
//!
//! They exist only in builds with the `planted-bugs` feature, where the environment variable
//! `TIDEMARK_PLANTED_BUG` selects one by name.

/// Returns whether the bug `name` is selected. Without the `planted-bugs` feature this is the
/// constant `false`, so the faulty branch is compiled out.
#[inline(always)]
pub fn is_active(name: &str) -> bool {
    static SELECTED: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("TIDEMARK_PLANTED_BUG").ok());
    cfg!(feature = "planted-bugs") && SELECTED.as_deref() == Some(name)
}
