//! Decides whether a panic stops one session or the whole node.
//!
//! A node with a dead background task or thread would look alive and stall, so every panic aborts the
//! process unless it happens in work that belongs to one client.

use std::cell::Cell;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic outside [`contain_panics`] abort the process, after its message is printed.
pub fn abort_on_uncontained_panics() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Runs `work` for one session or statement. A panic in it unwinds, and the caller must fail that session or statement.
pub fn contain_panics<T>(work: impl FnOnce() -> T) -> T {
    struct RestoreOnDrop(bool);

    impl Drop for RestoreOnDrop {
        fn drop(&mut self) {
            IS_CONTAINED.set(self.0);
        }
    }

    let _outer = RestoreOnDrop(IS_CONTAINED.replace(true));
    work()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hook is global and ends the process, so the test runs itself again as a child.
    #[test]
    fn only_an_uncontained_panic_aborts_the_process() {
        const CHILD_VARIABLE: &str = "TIDEMARK_PANIC_TEST_CHILD";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            abort_on_uncontained_panics();
            let run_thread = || {
                std::panic::catch_unwind(|| contain_panics(|| panic!("in a session"))).ok();
                panic!("in the background");
            };
            std::thread::spawn(run_thread).join().ok();
            return;
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.args(["only_an_uncontained_panic", "--nocapture"]).env(CHILD_VARIABLE, "1");
        let output = child.current_dir(std::env::temp_dir()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("in the background"), "{output:?}");
        assert_eq!(output.status.code(), None, "expected an end by a signal: {output:?}");
    }
}
