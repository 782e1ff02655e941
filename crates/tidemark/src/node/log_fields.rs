//! The fields of text logs. Names and error messages come from clients, who must not be able to add a line.

use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::debug_fn;

/// Returns a formatter that escapes the control characters in every field.
pub fn build_formatter() -> impl for<'writer> FormatFields<'writer> {
    debug_fn(|writer, field, value| {
        if field.name() != "message" {
            write!(writer, "{field}=")?;
        }
        writer.write_str(&crate::terminal::escape_control_characters(&format!("{value:?}")))
    })
    .delimited(" ")
}
