{# dbt finds the grants to revoke in information_schema, which omits materialized views as PostgreSQL's does.
   It also misses the grants on a view of a group role, and cannot revoke from PUBLIC. #}

{# Returns the statements that revoke what `grant_config` does not list. Without a `grant_config`, grants are not dbt's. #}
{% macro list_revocations(relation, grant_config) %}
  {% if not grant_config %} {{ return([]) }} {% endif %}
  {% set query %}
    select coalesce(rolname, 'public') as grantee, privilege as privilege_type
    from tidemark.privileges
    join pg_class on pg_class.oid = object and relowner <> role
    left join pg_roles on pg_roles.oid = role
    where kind = 'relation'
      and object = {{ dbt.string_literal(dbt.escape_single_quotes(relation.include(database=false) | string)) }}::regclass
      and coalesce(rolname, '') not in ('pg_read_all_data', 'pg_write_all_data')
  {% endset %}
  {% set current_grants = adapter.standardize_grants_dict(run_query(query)) %}
  {{ return(get_dcl_statement_list(relation, diff_of_two_dicts(current_grants, grant_config), get_revoke_sql)) }}
{% endmacro %}

{% macro revoke_unlisted_grants(relation, grant_config) %}
  {% for statement in tidemark.list_revocations(relation, grant_config) %}
    {% do run_query(statement) %}
  {% endfor %}
{% endmacro %}

{# Returns the revocations for the models of the stock `materialized_view` that the run has built or refreshed. #}
{% macro revoke_stock_grants(results) %}
  {% set statements = [] %}
  {% for result in results if execute and result.status == 'success' and result.node.config.materialized == 'materialized_view' %}
    {% set relation = api.Relation.create(schema=result.node.schema, identifier=result.node.alias) %}
    {% do statements.extend(tidemark.list_revocations(relation, result.node.config.grants)) %}
  {% endfor %}
  {{ return((statements + ['commit']) | join(';\n') if statements else '') }}
{% endmacro %}
