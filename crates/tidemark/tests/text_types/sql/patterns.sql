SELECT regexp_replace('a-12-b', '.*?-(\d+)', '<\1>'), substring('XY1234Z', 'Y*?([0-9]{1,3})');
SELECT regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}'), regexp_match('abcd', '(a|ab)(c|bcd)(d*)');
SELECT regexp_match('aaa', '(a*)+'), regexp_match('ab', '(?:(a)|(b))*'), regexp_match('<a><b>', '\s*<(.*?)>');
SELECT 'a' ~ '[a&&b]', E'\n' ~ '(?n)[^a]', ' ' ~ '(?x)[ ]', 'a\b' ~ 'a\Bb', 'a.' ~ '***=a.';
SELECT 'dock_7' ~ '^\w{1,50}$', regexp_replace('1234567', '(?<=\d)(?=(\d{3})+$)', ',', 'g');
SELECT '_' SIMILAR TO '[[:alpha:]_]', '.' SIMILAR TO '[]%]', 'ab' SIMILAR TO 'a#"b#"' ESCAPE '#';
SELECT 'a' ~ '\p{L}';
SELECT 'a' ~ 'a**';
SELECT regexp_match(repeat('ab,', 5000) || 'c', '^(.*?,)*(c)$'), repeat('a', 5000) ~ '^(a+)+\yb';
