//! Operators, parsed by precedence climbing.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};
use crate::ast::Expr;

/// PostgreSQL's operator precedence, loosest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Precedence {
    Lowest,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN` and `LIKE`.
    Membership,
    Other,
    Additive,
    Multiplicative,
    Exponent,
    TimeZone,
    Collate,
    Sign,
    Postfix,
}

impl<'a> Parser<'a> {
    pub(super) fn parse_expression(&mut self) -> SqlResult<Expr> {
        self.parse_operand(Precedence::Lowest)
    }

    /// Parses an expression whose operators bind more tightly than `precedence`.
    pub(super) fn parse_operand(&mut self, precedence: Precedence) -> SqlResult<Expr> {
        self.parse_nested(|parser| {
            let (earlier_counts, is_parenthesized) = (parser.collation_counts, parser.peek() == "(");
            let (first_index, mut left) = (parser.index, parser.parse_prefix()?);
            if !is_parenthesized {
                parser.refuse_locale_dependence(&left, earlier_counts)?;
            }
            loop {
                let next = parser.peek_precedence();
                if next <= precedence {
                    return Ok(left);
                }
                parser.add_level()?;
                if next == Precedence::Postfix && parser.peek() == "[" {
                    parser.record_subscripted_operand(first_index, &left);
                }
                left = parser.parse_infix(left, first_index, next)?;
                if next != Precedence::Collate {
                    parser.refuse_locale_dependence(&left, earlier_counts)?;
                }
            }
        })
    }

    fn parse_boxed_operand(&mut self, precedence: Precedence) -> SqlResult<Box<Expr>> {
        self.parse_operand(precedence).map(Box::new)
    }

    fn peek_precedence(&self) -> Precedence {
        match self.peek() {
            "or" => Precedence::Or,
            "and" => Precedence::And,
            "is" | "isnull" | "notnull" => Precedence::Is,
            "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => Precedence::Comparison,
            "between" | "in" | "like" | "ilike" | "similar" | "overlaps" => Precedence::Membership,
            "not" if matches!(self.peek_at(1), "between" | "in" | "like" | "ilike" | "similar") => {
                Precedence::Membership
            }
            "operator" if self.peek_at(1) == "(" => Precedence::Other,
            "+" | "-" => Precedence::Additive,
            "*" | "/" | "%" => Precedence::Multiplicative,
            "^" => Precedence::Exponent,
            "at" if self.peek_at(1) == "time" => Precedence::TimeZone,
            "collate" => Precedence::Collate,
            "::" | "[" => Precedence::Postfix,
            _ if self.peek_kind() == TokenKind::Operator => Precedence::Other,
            _ => Precedence::Lowest,
        }
    }

    fn parse_prefix(&mut self) -> SqlResult<Expr> {
        let precedence = match self.peek() {
            "not" => {
                self.advance();
                return Ok(Expr::Not(self.parse_boxed_operand(Precedence::Not)?));
            }
            "+" | "-" => Precedence::Sign,
            _ if self.peek_kind() == TokenKind::Operator && self.peek_precedence() == Precedence::Other => {
                Precedence::Other
            }
            _ => return self.parse_primary(),
        };
        Ok(match (self.advance(), self.parse_operand(precedence)?) {
            // The sign is part of the literal, so that -2147483648 is an integer.
            ("-", Expr::Number(digits)) => {
                Expr::Number(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
            }
            (operator, operand) => Expr::Prefix { operator: operator.to_owned(), operand: Box::new(operand) },
        })
    }

    /// `first_index` is that of the first token of `left`.
    fn parse_infix(&mut self, left: Expr, first_index: usize, precedence: Precedence) -> SqlResult<Expr> {
        match precedence {
            Precedence::Or => self.parse_chain(left, "or", precedence).map(Expr::Or),
            Precedence::And => self.parse_chain(left, "and", precedence).map(Expr::And),
            Precedence::Is => self.parse_is(Box::new(left)),
            Precedence::Membership => self.parse_membership(Box::new(left), first_index),
            Precedence::TimeZone => {
                self.expect_all(&["at", "time", "zone"])?;
                Ok(Expr::new_call("timezone", vec![self.parse_operand(precedence)?, left]))
            }
            Precedence::Collate => self.parse_collation().map(|_| left),
            Precedence::Postfix => self.parse_postfix(Box::new(left)),
            _ => {
                let operator = self.parse_operator()?;
                let result = self.parse_right_operand(Box::new(left), operator, precedence)?;
                // Comparisons are not associative: `a < b < c` is an error.
                if matches!(result, Expr::Binary { .. })
                    && precedence == Precedence::Comparison
                    && self.peek_precedence() == precedence
                {
                    return Err(self.build_syntax_error());
                }
                Ok(result)
            }
        }
    }

    fn parse_chain(&mut self, first: Expr, keyword: &str, precedence: Precedence) -> SqlResult<Vec<Expr>> {
        let mut operands = vec![first];
        while self.accept(keyword) {
            operands.push(self.parse_operand(precedence)?);
        }
        Ok(operands)
    }

    fn parse_postfix(&mut self, operand: Box<Expr>) -> SqlResult<Expr> {
        if self.advance() == "::" {
            return Ok(Expr::Cast { operand, target: self.parse_type()? });
        }
        let index = if self.peek() == ":" { Expr::Number("0".to_owned()) } else { self.parse_expression()? };
        let end = self.parse_after(&[":"], |parser| match parser.peek() {
            "]" => Ok(Expr::Number(i32::MAX.to_string())),
            _ => parser.parse_expression(),
        })?;
        self.expect("]")?;
        Ok(Expr::Subscript { operand, index: Box::new(index), end: end.map(Box::new), is_chained: self.peek() == "[" })
    }

    fn parse_operator(&mut self) -> SqlResult<&'a str> {
        let is_wrapped = self.accept_all(&["operator", "("]);
        if is_wrapped {
            self.accept_all(&["pg_catalog", "."]);
        }
        if self.peek_kind() != TokenKind::Operator {
            return Err(self.build_syntax_error());
        }
        let operator = self.advance();
        if is_wrapped {
            self.expect(")")?;
        }
        Ok(if operator == "!=" { "<>" } else { operator })
    }

    fn parse_right_operand(&mut self, left: Box<Expr>, operator: &str, precedence: Precedence) -> SqlResult<Expr> {
        let operator = operator.to_owned();
        if !matches!(self.peek(), "any" | "some" | "all") {
            return Ok(Expr::Binary { operator, left, right: self.parse_boxed_operand(precedence)? });
        }
        let is_all = self.advance() == "all";
        if self.is_at_query(1) {
            return Ok(Expr::QuantifiedQuery { operator, left, query: self.parse_subquery()?, is_all });
        }
        let array = Box::new(self.parse_parenthesized(Self::parse_expression)?);
        Ok(Expr::QuantifiedArray { operator, left, array, is_all })
    }

    fn parse_is(&mut self, operand: Box<Expr>) -> SqlResult<Expr> {
        let keyword = self.advance();
        if keyword != "is" {
            return Ok(Expr::IsNull { operand, is_negated: keyword == "notnull" });
        }
        let is_negated = self.accept("not");
        if self.accept("null") {
            return Ok(Expr::IsNull { operand, is_negated });
        }
        if self.accept_all(&["distinct", "from"]) {
            let right = self.parse_boxed_operand(Precedence::Is)?;
            return Ok(Expr::IsDistinct { left: operand, right }.negate_if(is_negated));
        }
        let value = match self.peek() {
            "true" => Some(true),
            "false" => Some(false),
            "unknown" => None,
            "json" | "document" | "normalized" => return Err(self.build_unsupported_error("IS")),
            _ => return Err(self.build_syntax_error()),
        };
        self.advance();
        Ok(Expr::IsBool { operand, value }.negate_if(is_negated))
    }

    fn parse_membership(&mut self, operand: Box<Expr>, first_index: usize) -> SqlResult<Expr> {
        let (operand_range, mut item_ranges) = (self.get_consumed_range(first_index), Vec::new());
        let is_negated = self.accept("not");
        let result = match self.advance() {
            "between" => {
                let is_symmetric = !self.accept("asymmetric") && self.accept("symmetric");
                let parse_bound = |parser: &mut Self| parser.parse_boxed_operand(Precedence::Membership);
                let low = self.parse_compared_item(&mut item_ranges, parse_bound)?;
                self.expect("and")?;
                Expr::Between {
                    operand,
                    low,
                    high: self.parse_compared_item(&mut item_ranges, parse_bound)?,
                    is_symmetric,
                }
            }
            "in" if self.is_at_query(1) => {
                let query = self.parse_subquery()?;
                Expr::QuantifiedQuery { operator: "=".to_owned(), left: operand, query, is_all: false }
            }
            "in" => {
                let parse_item =
                    |parser: &mut Self| parser.parse_compared_item(&mut item_ranges, Self::parse_expression);
                Expr::InList {
                    operand,
                    list: self.parse_parenthesized_list(parse_item)?,
                    end: self.get_consumed_offset(),
                }
            }
            "like" => return self.parse_like(operand, if is_negated { "!~~" } else { "~~" }),
            "ilike" => return self.parse_like(operand, if is_negated { "!~~*" } else { "~~*" }),
            "similar" => {
                self.expect("to")?;
                let mut arguments = vec![self.parse_operand(Precedence::Membership)?];
                arguments.extend(self.parse_after(&["escape"], |parser| parser.parse_operand(Precedence::Membership))?);
                Expr::Binary {
                    operator: "~".to_owned(),
                    left: operand,
                    right: Box::new(Expr::new_call("similar_to_escape", arguments)),
                }
            }
            _ => return Err(SqlError::unsupported("OVERLAPS")),
        };
        self.record_repeated_operand(&result, operand_range, item_ranges, is_negated);
        Ok(result.negate_if(is_negated))
    }

    fn parse_like(&mut self, operand: Box<Expr>, operator: &str) -> SqlResult<Expr> {
        let mut result = self.parse_right_operand(operand, operator, Precedence::Membership)?;
        if self.accept("escape") {
            let Expr::Binary { right, .. } = &mut result else {
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, "ESCAPE cannot follow ANY or ALL"));
            };
            let pattern = std::mem::replace(right.as_mut(), Expr::Null);
            **right = Expr::new_call("like_escape", vec![pattern, self.parse_operand(Precedence::Membership)?]);
        }
        Ok(result)
    }
}
