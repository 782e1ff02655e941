//! Splits text into tokens by PostgreSQL's lexical rules, with `standard_conforming_strings` on.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::limits::{MAX_PARAMETER_COUNT, MAX_TOKEN_COUNT, build_limit_error};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TokenKind {
    /// A keyword or an unquoted identifier.
    Word,
    /// Punctuation.
    Symbol,
    Operator,
    Number,
    /// `value` is the index of the decoded text in [`Tokens::strings`].
    QuotedIdentifier,
    /// `value` is the index of the decoded text in [`Tokens::strings`].
    String,
    /// `value` is the zero-based parameter index.
    Parameter,
    End,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token {
    pub kind: TokenKind,
    pub start: u32,
    pub end: u32,
    /// Depends on `kind`. For `(` it is the index of the matching `)`, or 0 if there is none.
    pub value: u32,
}

/// The tokens of a text. The last one is [`TokenKind::End`].
pub(super) struct Tokens {
    pub tokens: Vec<Token>,
    pub strings: Vec<String>,
}

struct Lexer<'a> {
    text: &'a str,
    offset: usize,
    strings: Vec<String>,
}

/// Splits `text`, which is shorter than 4 GiB, into tokens.
pub(super) fn tokenize(text: &str) -> SqlResult<Tokens> {
    let mut lexer = Lexer { text, offset: 0, strings: Vec::new() };
    let mut tokens: Vec<Token> = Vec::with_capacity((text.len() / 4).min(4096) + 2);
    let mut open_parentheses = Vec::new();
    while tokens.len() <= MAX_TOKEN_COUNT {
        lexer.skip_whitespace()?;
        let start = lexer.offset;
        let (kind, value) = lexer.scan_token()?;
        match text.as_bytes().get(start) {
            Some(b'(') => open_parentheses.push(tokens.len()),
            Some(b')') => {
                if let Some(open) = open_parentheses.pop() {
                    tokens[open].value = tokens.len() as u32;
                }
            }
            _ => {}
        }
        tokens.push(Token { kind, start: start as u32, end: lexer.offset as u32, value });
        if kind == TokenKind::End {
            return Ok(Tokens { tokens, strings: lexer.strings });
        }
    }
    Err(build_limit_error(SqlState::PROGRAM_LIMIT_EXCEEDED, MAX_TOKEN_COUNT, "tokens"))
}

fn is_word_start(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || byte >= 0x80
}

fn is_operator_byte(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}

fn build_syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

impl<'a> Lexer<'a> {
    /// Returns the byte at `distance` from the current offset, or 0 past the end.
    fn peek_byte(&self, distance: usize) -> u8 {
        self.text.as_bytes().get(self.offset + distance).copied().unwrap_or(0)
    }

    fn get_rest(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.offset..]
    }

    fn skip_while(&mut self, predicate: impl Fn(u8) -> bool) {
        self.offset += self.get_rest().iter().take_while(|byte| predicate(**byte)).count();
    }

    fn skip_whitespace(&mut self) -> SqlResult<()> {
        loop {
            match self.get_rest() {
                [byte, ..] if byte.is_ascii_whitespace() => self.offset += 1,
                [b'-', b'-', ..] => self.skip_while(|byte| byte != b'\n' && byte != b'\r'),
                [b'/', b'*', ..] => self.skip_block_comment()?,
                _ => return Ok(()),
            }
        }
    }

    fn skip_block_comment(&mut self) -> SqlResult<()> {
        let mut depth = 0usize;
        loop {
            match self.get_rest() {
                [b'/', b'*', ..] => (depth, self.offset) = (depth + 1, self.offset + 2),
                [b'*', b'/', ..] => (depth, self.offset) = (depth - 1, self.offset + 2),
                [] => return Err(build_syntax_error("unterminated /* comment")),
                _ => self.offset += 1,
            }
            if depth == 0 {
                return Ok(());
            }
        }
    }

    fn scan_token(&mut self) -> SqlResult<(TokenKind, u32)> {
        let kind = match self.get_rest() {
            [] => TokenKind::End,
            [b'\'', ..] => return self.scan_string(false),
            [b'e' | b'E', b'\'', ..] => {
                self.offset += 1;
                return self.scan_string(true);
            }
            [b'b' | b'B' | b'x' | b'X', b'\'', ..] => return Err(SqlError::unsupported("a bit string literal")),
            [b'u' | b'U', b'&', b'\'' | b'"', ..] => return Err(SqlError::unsupported("a U& literal")),
            [b'"', ..] => return self.scan_quoted_identifier(),
            [b'$', b'0'..=b'9', ..] => return self.scan_parameter(),
            [b'$', ..] => return self.scan_dollar_string(),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.scan_number()?,
            [byte, ..] if is_word_start(*byte) => {
                self.skip_while(|byte| is_word_start(byte) || byte.is_ascii_digit() || byte == b'$');
                TokenKind::Word
            }
            [byte, ..] if is_operator_byte(*byte) => self.scan_operator(),
            rest => {
                self.offset += if rest.starts_with(b"::") { 2 } else { 1 };
                TokenKind::Symbol
            }
        };
        Ok((kind, 0))
    }

    fn store_string(&mut self, kind: TokenKind, bytes: Vec<u8>) -> SqlResult<(TokenKind, u32)> {
        let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(|| {
            SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"")
        })?;
        self.strings.push(text);
        Ok((kind, self.strings.len() as u32 - 1))
    }

    /// Appends the text between the quote at the current offset and its closing quote to `output`.
    fn scan_quoted(&mut self, has_escapes: bool, description: &str, output: &mut Vec<u8>) -> SqlResult<()> {
        let quote = self.peek_byte(0);
        self.offset += 1;
        loop {
            let start = self.offset;
            self.skip_while(|byte| byte != quote && !(has_escapes && byte == b'\\'));
            output.extend_from_slice(&self.text.as_bytes()[start..self.offset]);
            match self.get_rest() {
                [] | [b'\\'] => return Err(build_syntax_error(format!("unterminated {description}"))),
                [b'\\', ..] => self.scan_escape(output)?,
                [_, next, ..] if *next == quote => {
                    output.push(quote);
                    self.offset += 2;
                }
                _ => {
                    self.offset += 1;
                    return Ok(());
                }
            }
        }
    }

    fn scan_string(&mut self, has_escapes: bool) -> SqlResult<(TokenKind, u32)> {
        let mut bytes = Vec::new();
        loop {
            self.scan_quoted(has_escapes, "quoted string", &mut bytes)?;
            // Two literals are one if the whitespace between them contains a line break.
            let rest = self.get_rest();
            let gap = rest.iter().take_while(|byte| byte.is_ascii_whitespace()).count();
            if rest.get(gap) != Some(&b'\'') || !rest[..gap].contains(&b'\n') {
                return self.store_string(TokenKind::String, bytes);
            }
            self.offset += gap;
        }
    }

    /// Reads at most `max_count` digits in `radix` and returns their value and count.
    fn scan_digits(&mut self, radix: u32, max_count: usize) -> (u32, usize) {
        let digits = self.get_rest().iter().take(max_count).map_while(|byte| char::from(*byte).to_digit(radix));
        let (value, count) = digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
        self.offset += count;
        (value, count)
    }

    fn scan_escape(&mut self, output: &mut Vec<u8>) -> SqlResult<()> {
        let escape = self.peek_byte(1);
        self.offset += 2;
        let byte = match escape {
            b'b' => 0x08,
            b'f' => 0x0c,
            b'n' => b'\n',
            b'r' => b'\r',
            b't' => b'\t',
            b'0'..=b'7' => {
                self.offset -= 1;
                self.scan_digits(8, 3).0 as u8
            }
            b'x' if self.peek_byte(0).is_ascii_hexdigit() => self.scan_digits(16, 2).0 as u8,
            b'u' | b'U' => {
                let expected_count = if escape == b'u' { 4 } else { 8 };
                let (value, count) = self.scan_digits(16, expected_count);
                let character = char::from_u32(value).filter(|_| count == expected_count);
                let character = character.ok_or_else(|| build_syntax_error("invalid Unicode escape"))?;
                output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                return Ok(());
            }
            other => other,
        };
        output.push(byte);
        Ok(())
    }

    fn scan_quoted_identifier(&mut self) -> SqlResult<(TokenKind, u32)> {
        let mut bytes = Vec::new();
        self.scan_quoted(false, "quoted identifier", &mut bytes)?;
        if bytes.is_empty() {
            return Err(build_syntax_error("zero-length delimited identifier"));
        }
        self.store_string(TokenKind::QuotedIdentifier, bytes)
    }

    fn scan_parameter(&mut self) -> SqlResult<(TokenKind, u32)> {
        self.offset += 1;
        let start = self.offset;
        self.skip_while(|byte| byte.is_ascii_digit());
        match self.text[start..self.offset].parse::<usize>() {
            Ok(0) => Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $0")),
            Ok(number @ ..=MAX_PARAMETER_COUNT) => Ok((TokenKind::Parameter, number as u32 - 1)),
            _ => Err(build_limit_error(SqlState::PROGRAM_LIMIT_EXCEEDED, MAX_PARAMETER_COUNT, "parameters")),
        }
    }

    fn scan_dollar_string(&mut self) -> SqlResult<(TokenKind, u32)> {
        let start = self.offset;
        self.offset += 1;
        self.skip_while(|byte| is_word_start(byte) || byte.is_ascii_digit());
        if self.peek_byte(0) != b'$' {
            return Err(build_syntax_error("syntax error at or near \"$\""));
        }
        let (delimiter, rest) = self.text[start..].split_at(self.offset + 1 - start);
        let length = rest.find(delimiter).ok_or_else(|| build_syntax_error("unterminated dollar-quoted string"))?;
        self.offset = start + 2 * delimiter.len() + length;
        self.store_string(TokenKind::String, rest.as_bytes()[..length].to_vec())
    }

    fn scan_number(&mut self) -> SqlResult<TokenKind> {
        self.skip_while(|byte| byte.is_ascii_digit());
        if self.peek_byte(0) == b'.' {
            self.offset += 1;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] = self.get_rest() {
            self.offset += 2;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if is_word_start(self.peek_byte(0)) {
            return Err(build_syntax_error("trailing junk after numeric literal"));
        }
        Ok(TokenKind::Number)
    }

    fn scan_operator(&mut self) -> TokenKind {
        // No operator is longer than this. The bound keeps a long run of signs linear.
        const MAX_OPERATOR_BYTES: usize = 8;
        let rest = self.get_rest();
        let mut length = 1;
        while length < MAX_OPERATOR_BYTES
            && is_operator_byte(self.peek_byte(length))
            && !matches!(rest[length..], [b'-', b'-', ..] | [b'/', b'*', ..])
        {
            length += 1;
        }
        // In `a<-1` the sign belongs to the operand, unless the operator has a non-standard character.
        if !rest[..length].iter().any(|byte| b"~!@#%^&|`?".contains(byte)) {
            while length > 1 && matches!(rest[length - 1], b'+' | b'-') {
                length -= 1;
            }
        }
        self.offset += length;
        TokenKind::Operator
    }
}
