//! Text that clients have chosen, such as names, on an operator's terminal or in a log.

/// Escapes the control characters of `text`, so that it can neither add a line nor command a terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped.extend(character.escape_debug()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Prints `message` to the standard error after `severity`, which is `warning` or `error`. Further lines are indented.
pub fn print_message(severity: &str, message: impl std::fmt::Display) {
    let lines: Vec<_> = message.to_string().lines().map(escape_control_characters).collect();
    eprintln!("{severity}: {}", lines.join("\n    "));
}
