//! Random queries in the forms that the optimizer rewrites, which the general generator almost never reaches.
//!
//! A template reads the relations `l`, `r` and `t`. Its placeholders start with `@`:
//!
//! | Placeholder | Replacement |
//! |---|---|
//! | `1`, `2`, `3` | The `FROM` item of `l`, `r` or `t` |
//! | `l`, `r`, `t` | One of its integer columns |
//! | `L`, `R`, `T` | A predicate on it. It may be volatile, or divide by a column that a guard or a barrier keeps from zero |
//! | `x`, `y` | A column of `l` and one of `r`, which have one type and are the same throughout the query |
//! | `c` | One of [`CONDITIONS`] |
//! | Other letters | One of their [`CHOICES`] |

use super::Generator;
use super::expression::Scope;
use super::query::Query;
use super::schema::{Column, Relation, Type};

/// Its rows have no zero in `c0`, but only because of its join.
pub(super) const BARRIER_VIEW: &str = "CREATE VIEW nonzero_loads WITH (security_barrier) AS \
    SELECT x.a AS c0, x.b AS c1, x.s AS c2 FROM loads AS x JOIN loads AS y ON y.id + 1 = x.a";

const CHOICES: [(char, &[&str]); 7] = [
    ('J', &["JOIN", "JOIN", "LEFT JOIN"]),
    ('F', &["JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]),
    ('N', &["", "NOT "]),
    ('o', &["<", "<=", ">", ">="]),
    ('e', &["", "="]),
    ('k', &["1", "1", "2", "3"]),
    ('d', &["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]),
];

/// Conditions between `l` and `r`.
const CONDITIONS: [&str; 25] = [
    "@l = @r",
    "@x IS NOT DISTINCT FROM @y",
    "(@l, @x) IS NOT DISTINCT FROM (@r, @y)",
    "(@x = @y OR (@x IS NULL AND @y IS NULL))",
    "NOT (@x <> @y OR @R)",
    "(@l = @r OR @x = @y)",
    "(@x = @y OR @y IS NULL)",
    "((@l = @r AND @L) OR (@l = @r AND @R) OR @x = @y)",
    "@l = @r AND ((@L AND @R) OR (@L AND @R))",
    "@l = @r AND (@l = @r OR @x = @y)",
    "((@x IS NULL) = (@y IS NULL) AND @y IS NOT NULL AND 3 / (@x IS NOT NULL)::int > 0 OR @y IS NULL)",
    "@l IN (@r, @r)",
    "@r IN (@l, @l, 3)",
    "@x = ANY (ARRAY[@y, NULL, @y] || @y)",
    "@r::bigint = ANY (CASE WHEN @L THEN ARRAY[@l, @l, @l]::bigint[] END)",
    "@x @o @y",
    "@x <> @y",
    "@l = @r AND @x @o @y",
    "@l + 1 @o @r * 2",
    "@x BETWEEN @y AND @y AND @l @o @r",
    "@r BETWEEN @l - 1 AND @l + 1",
    "@l = @r AND @l >@e @r - 2 AND @l <@e @r + 1",
    "@l >= @r AND (@y IS NULL OR @x <@e @y)",
    "@l @o @r AND @x @o @y AND (@L OR @R)",
    "@l = @r AND CASE WHEN @x = @y THEN true ELSE 1 / (@x <> @y)::int > 0 END",
];

/// The number of templates at the end of [`QUERIES`] that have another plan in a view.
const VIEW_TEMPLATE_COUNT: usize = 12;

const QUERIES: [&str; 30] = [
    "SELECT @l, @r FROM @1 @J @2 ON @c",
    "SELECT @l, @r FROM @2 @J @1 ON @c WHERE @L OR @R",
    "SELECT @l, @l FROM @1 WHERE @NEXISTS (SELECT FROM @2 WHERE @c)",
    "SELECT @l, (EXISTS (SELECT FROM @2 WHERE @c))::int FROM @1",
    "SELECT @l, @t FROM @1 @J @2 ON @c @J @3 ON @t = @r",
    "SELECT @r, @t FROM @1 @F @2 ON @l = @r @F @3 ON @t = @r AND @T WHERE @L OR (@R AND @T)",
    "SELECT @r, @t FROM @3 @F (@1 @F @2 ON @l = @r AND @R) ON @t = @l",
    "SELECT @l, @t FROM @1 LEFT JOIN @2 ON @c JOIN @3 ON @t = coalesce(@r, @l) WHERE @T",
    "SELECT @l, @t FROM @3 @F @1 ON @t = @l WHERE @NEXISTS (SELECT FROM @2 WHERE @c) AND @T",
    "SELECT @l, @t FROM @3, @1 WHERE @t = @l AND @x @NIN (SELECT @y FROM @2 WHERE @R)",
    "SELECT @l, @t FROM @3, @2, @1 WHERE @l = @r AND @t = @r AND ((@L AND @T) OR (@L AND @T AND @R))",
    "SELECT @l, @l FROM @1 LEFT JOIN loads ON loads.id = @l AND @L LEFT JOIN @2 ON @r = loads.a",
    "SELECT @l, @l FROM @1 LEFT JOIN stops ON stops.id = @l AND stops.position <@e 1 LEFT JOIN loads ON loads.id = @l",
    "SELECT loads.id, @t FROM @3 JOIN loads ON loads.a = @t WHERE loads.id IN (SELECT a FROM stops WHERE id = @k AND position @o 3)",
    "SELECT id, a FROM stops WHERE id IN (SELECT @r::int FROM @2 WHERE @R ORDER BY 1@d LIMIT 5)",
    "SELECT id, a FROM loads WHERE (id = @k AND a + 1 > 2) OR (b @o 4 AND (id IN (5, 7) OR id > 17)) \
     OR (id < 9 AND CASE WHEN a <> 0 THEN 10 / a > 2 END)",
    "SELECT @l, @l FROM @1 WHERE (@l, @x) @NIN (SELECT @r, @y FROM @2 WHERE @R)",
    "SELECT @l, ((@l, @x, @l) @NIN (SELECT @r, @y, @r FROM @2 WHERE @R))::int FROM @1",
    "SELECT @l, @l FROM @1 WHERE @N(@x @o ALL (SELECT @y FROM @2 WHERE @R))",
    "SELECT @l, (@x @o ANY (SELECT @y FROM @2 WHERE @R))::int FROM @1 WHERE @N(@l = ALL (SELECT @t FROM @3 WHERE @T))",
    "SELECT @l, @l FROM @1 WHERE @l @o (SELECT avg(@r) FROM @2 WHERE @R)",
    "SELECT @l, @l FROM @1 WHERE @l @o 1 + (SELECT count(*) FROM @2 WHERE @x = @y)",
    "SELECT @l, v FROM @1 @J LATERAL (SELECT @r AS v FROM @2 WHERE @r = @l AND @y <@e @x ORDER BY @y DESC, 1 LIMIT @k) AS s ON true",
    "SELECT @l, (SELECT @r + 1 FROM @2 WHERE @y @o @x AND @R ORDER BY @y@d, 1 LIMIT 1 OFFSET @k - 1) FROM @1",
    "SELECT @l, ((SELECT max(@y) FROM @2 WHERE @y <@e @x) = (SELECT min(@y) FROM @2 WHERE @y @o @x AND @r = @l))::int FROM @1",
    "SELECT * FROM (SELECT DISTINCT ON (o.id) o.id, s.b FROM loads AS o @J loads AS s ON s.s = o.s AND s.a @o o.a \
     ORDER BY o.id, s.a@d, s.b) AS s",
    "SELECT * FROM (SELECT @l, rank() OVER (PARTITION BY @l ORDER BY @x@d) AS w FROM @1) AS s WHERE w <@e @k + 1",
    "SELECT v, w + u FROM (SELECT @l AS v, dense_rank() OVER s AS w, rank() OVER s AS u FROM @1 \
     WINDOW s AS (ORDER BY @x@d, @l)) AS s WHERE w = @k",
    "SELECT count(@l) FILTER (WHERE @L) OVER s + rank() OVER s, (sum(@l) OVER s)::int + max(@l) OVER s FROM @1 \
     WINDOW s AS (ORDER BY @x@d)",
    "SELECT v, (4 * sum(v::float8 / 4) OVER (ORDER BY u@d, v ROWS BETWEEN UNBOUNDED PRECEDING AND @k - 1 PRECEDING))::int \
     FROM (SELECT @l AS v, @x AS u FROM @1) AS s",
];

/// Each is 1 if `random()` is evaluated for every joined row, except with a probability below 2^-60.
const VOLATILE_QUERIES: [&str; 2] = [
    "SELECT (count(*) NOT IN (0, 64))::int, v FROM (SELECT DISTINCT @l AS v FROM @1) AS s \
     @J generate_series(1, 64) AS g ON v::text <> 'g' || g WHERE (v IS NOT NULL AND random() < 0.5 AND g > 0) OR (v = -9 AND g = 0) GROUP BY v",
    "SELECT (count(*) NOT IN (0, 64))::int, v FROM (SELECT DISTINCT @l AS v FROM @1) AS s, generate_series(1, 64) AS g \
     WHERE g * 0 = ANY (ARRAY[v * 0 + (random() < 0.5)::int] || ARRAY[v * 0 - 1]) GROUP BY v",
];

/// A relation of a template.
struct Input {
    sql: String,
    columns: Vec<Column>,
    /// A column in which only a barrier prevents zeros.
    nonzero_column: Option<String>,
}

impl Generator {
    pub(super) fn generate_rewritten_query(&mut self) -> Query {
        // The first templates have the most variants.
        let template_count = if self.draw_chance(30) { 3 } else { QUERIES.len() };
        let is_volatile = self.parameters.is_some() && self.draw_chance(10);
        let template = self.choose_item(if is_volatile { &VOLATILE_QUERIES } else { &QUERIES[..template_count] });
        self.expand_template(template)
    }

    /// Returns a query that is rewritten only as a view.
    pub(super) fn generate_rewritten_view(&mut self) -> Query {
        let template = self.choose_item(&QUERIES[QUERIES.len() - VIEW_TEMPLATE_COUNT..]);
        let template = if self.draw_chance(30) { self.choose_item(&QUERIES[..3]) } else { template };
        self.expand_template(template)
    }

    fn expand_template(&mut self, template: &str) -> Query {
        let inputs = ["l", "r", "t"].map(|alias| self.generate_input(alias));
        let compared_columns = [self.choose_type(), Type::Integer].into_iter().find_map(|column_type| {
            Some([
                self.choose_column(&inputs[0].columns, column_type)?,
                self.choose_column(&inputs[1].columns, column_type)?,
            ])
        });
        let compared_columns = compared_columns.expect("every input has an integer column");
        let mut sql = template.to_owned();
        while let Some(offset) = sql.find('@') {
            let text = self.expand_placeholder(sql.as_bytes()[offset + 1].into(), &inputs, &compared_columns);
            sql.replace_range(offset..offset + 2, &text);
        }
        let sql = format!("SELECT * FROM ({sql}) AS q (c0, c1)");
        Query { sql, types: vec![Type::Integer; 2], row_count: 400, is_ordered: false }
    }

    fn generate_input(&mut self, alias: &str) -> Input {
        let has_barrier = self.draw_chance(15);
        let is_suitable = |relation: &&Relation| {
            relation.row_count <= 60 && relation.columns.iter().any(|column| column.column_type == Type::Integer)
        };
        let relation = match has_barrier {
            true => Relation::new_derived("nonzero_loads".to_owned(), &[Type::Integer, Type::Integer, Type::Text], 20),
            false => self.choose_item(&Vec::from_iter(self.relations.iter().filter(is_suitable).cloned())),
        };
        Input {
            sql: format!("{} AS {alias}", relation.name),
            columns: relation.qualify_columns(alias),
            nonzero_column: has_barrier.then(|| format!("{alias}.c0")),
        }
    }

    fn expand_placeholder(&mut self, letter: char, inputs: &[Input; 3], compared_columns: &[String; 2]) -> String {
        if let Some(index) = "123".find(letter) {
            inputs[index].sql.clone()
        } else if let Some(index) = "lrt".find(letter) {
            self.choose_integer_column(&inputs[index])
        } else if let Some(index) = "LRT".find(letter) {
            self.generate_input_predicate(&inputs[index])
        } else if let Some(index) = "xy".find(letter) {
            compared_columns[index].clone()
        } else {
            let choices = CHOICES.iter().find(|(name, _)| *name == letter).map(|(_, choices)| *choices);
            self.choose_item(choices.unwrap_or(&CONDITIONS)).to_owned()
        }
    }

    fn choose_integer_column(&mut self, input: &Input) -> String {
        self.choose_column(&input.columns, Type::Integer).expect("every input has an integer column")
    }

    fn generate_input_predicate(&mut self, input: &Input) -> String {
        let column = self.choose_integer_column(input);
        match (self.draw_below(10), &input.nonzero_column) {
            (0, _) => format!("(CASE WHEN {column} <> 0 THEN 10 / {column} > 2 END)"),
            // A query that may have parameters is no view.
            (1, _) if self.parameters.is_some() => format!("({column} + random() / 2 < 4)"),
            (2..=6, Some(divisor)) => format!("(10 / {divisor} > 2)"),
            _ => self.generate_predicate(Scope { columns: &input.columns, query_depth: 0 }, 0),
        }
    }
}
