# W25: `COPY` exchanges day and month if the zone's name contains a month

**Found by** the tester of the clients (`copy_datestyle_zone_name.py`).

**Symptom.** `01/02/2024 10:00 Atlantic/Jan_Mayen` was loaded as 2 January with `DATESTYLE 'DMY'`, and was not refused without it.

**Cause.** `find_day_and_month` took any run of letters that names a month for the month of the date.

**Fix.** It looks at tokens, and one names the month only if it has no other word.

**Cost.** None.

**Test.** `the_date_order_applies_to_every_date_of_a_value` in `text_types`.
