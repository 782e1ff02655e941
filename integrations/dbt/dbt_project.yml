name: tidemark
version: "1.0.0"
config-version: 2
require-dbt-version: ">=1.8.0"
on-run-start: "{{ tidemark.check_selected_resources() }}"
on-run-end: "{{ tidemark.revoke_stock_grants(results) }}"
