//! The values to which the filter of an [`Mfp`] restricts its input, so that an index or a hash range can supply it.
//!
//! A row that a predicate rejects raises no error, so omitting the rows with other values changes no output.

use tidemark_repr::{Datum, Key};

use crate::{Comparison, Function, Mfp, ScalarExpr};

impl Mfp {
    /// Returns values of which the stored `column` has one in every row that passes the filter, if a predicate lists them.
    fn find_required_values(&self, column: usize) -> Option<Vec<Datum<'_>>> {
        // A row that predates the column does not store its value.
        if column + self.padding.count_columns() >= self.input_arity {
            return None;
        }
        let lists = self.predicates.iter().filter_map(|predicate| list_equal_values(predicate, column));
        lists.min_by_key(Vec::len)
    }

    /// Returns the value of each of `columns`, if the filter passes only one.
    pub fn find_fixed_values(&self, columns: &[usize]) -> Option<Vec<Datum<'_>>> {
        let find_value = |column: &usize| self.find_required_values(*column).filter(|values| values.len() == 1)?.pop();
        columns.iter().map(find_value).collect()
    }

    /// Returns the longest prefix of `columns` whose values the filter lists, with their distinct keys. At most one of
    /// those columns has several values, which bounds the keys by the size of the filter.
    pub fn find_required_keys<'a>(&self, columns: &'a [usize]) -> Option<(&'a [usize], Vec<Key>)> {
        let (mut rows, mut column_count) = (vec![Vec::new()], 0);
        for values in columns.iter().map_while(|column| self.find_required_values(*column)) {
            if rows.len() > 1 && values.len() > 1 {
                break;
            }
            let pairs = rows.iter().flat_map(|row| values.iter().map(move |value| (row, *value)));
            rows = pairs.map(|(row, value)| [row.as_slice(), &[value]].concat()).collect();
            column_count += 1;
        }
        let mut keys: Vec<Key> = rows.into_iter().map(Key::pack).collect();
        keys.sort_unstable();
        keys.dedup();
        (column_count > 0).then_some((&columns[..column_count], keys))
    }
}

/// Returns the literals of `predicate` if it is `column = literal` or `column = ANY (literal)`.
fn list_equal_values(predicate: &ScalarExpr, column: usize) -> Option<Vec<Datum<'_>>> {
    let ScalarExpr::Call { function, arguments } = predicate else { return None };
    let equality = Function::Compare(Comparison::Eq);
    let is_column = |operand: &ScalarExpr| operand.as_column() == Some(column);
    match (function, arguments.as_slice()) {
        (_, [subject, value] | [value, subject]) if *function == equality && is_column(subject) => {
            Some(vec![value.as_literal()?])
        }
        (Function::Any(operator), [subject, array]) if **operator == equality && is_column(subject) => {
            Some(array.as_literal()?.as_array()?.iter().collect())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::Row;

    use super::*;

    fn build_comparison(comparison: Comparison, column: usize, value: i64) -> ScalarExpr {
        ScalarExpr::new_comparison(comparison, ScalarExpr::new_literal(value), ScalarExpr::Column(column))
    }

    fn build_list(column: usize, values: &[i64]) -> ScalarExpr {
        let elements = Row::pack(values.iter().copied().map(Datum::Int));
        let arguments = vec![ScalarExpr::Column(column), ScalarExpr::new_literal(Datum::Array(&elements))];
        ScalarExpr::new_call(Function::Any(Box::new(Function::Compare(Comparison::Eq))), arguments)
    }

    #[test]
    fn keys_cover_the_longest_prefix_with_at_most_one_list() {
        let predicates = [
            build_comparison(Comparison::Eq, 0, 7),
            build_list(1, &[2, 1, 2]),
            build_list(2, &[3, 4]),
            build_comparison(Comparison::Lt, 3, 5),
            build_comparison(Comparison::Eq, 4, 9),
        ];
        let mfp = Mfp::new(5).with_padding(Row::pack([Datum::Int(9)])).filter(predicates);
        let expected = [[1, 7], [2, 7]].map(|values| Key::pack(values.map(Datum::Int)));
        assert_eq!(mfp.find_required_keys(&[1, 0, 2]), Some((&[1, 0][..], expected.to_vec())));
        assert_eq!([&[3, 0][..], &[4], &[]].map(|columns| mfp.find_required_keys(columns)), [None, None, None]);
        assert_eq!((mfp.find_fixed_values(&[0]), mfp.find_fixed_values(&[0, 1])), (Some(vec![Datum::Int(7)]), None));
    }
}
