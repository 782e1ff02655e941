{# Materializations that replace a view in place. Those of dbt-postgres drop it with its dependents and subscribers. #}

{% materialization live_view, adapter='postgres' %}
  {{ return(tidemark.replace_view('view')) }}
{% endmaterialization %}

{% materialization live_materialized_view, adapter='postgres' %}
  {{ return(tidemark.replace_view('materialized_view')) }}
{% endmaterialization %}

{% macro replace_view(relation_type) %}
  {% set existing = load_cached_relation(this) %}
  {% set relation = this.incorporate(type=relation_type) %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {% if config.get('contract').enforced %}
    {% do get_assert_columns_equivalent(sql) %}
  {% endif %}
  {% call statement('main') %}
    {{ config.get('sql_header') or '' }}
    {% if existing is not none and existing.type != relation_type %}
      {% set rows = tidemark.select_relation_rows(tidemark.list_retained_dependents(), existing.schema, existing.identifier) %}
      {% do tidemark.check_no_retained_history(rows, 'Keep its materialization, or give the changed model another name.') %}
      drop {{ existing.type | replace('_', ' ') }} {{ existing }} cascade;
      {% do adapter.cache_dropped(existing) %}
    {% endif %}
    create or replace {{ relation_type | replace('_', ' ') }} {{ relation }}
    {% if relation_type == 'materialized_view' %} {{ tidemark.format_options() }} {% endif %}
    as {{ sql }}
  {% endcall %}
  {% if relation_type == 'materialized_view' %}
    {% do tidemark.synchronize_indexes(relation) %}
  {% endif %}
  {% do tidemark.revoke_unlisted_grants(relation, config.get('grants')) %}
  {% do apply_grants(relation, config.get('grants'), should_revoke=False) %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{% macro format_options() %}
  {% set options = [] %}
  {% if config.get('retain_history') %}
    {% do options.append('retain history for ' ~ dbt.string_literal(config.get('retain_history'))) %}
  {% endif %}
  {% if config.get('partitions') %}
    {% do options.append('partitions = ' ~ config.get('partitions')) %}
  {% endif %}
  {% if config.get('cluster') %} in cluster {{ adapter.quote(config.get('cluster')) }} {% endif %}
  {% if options %} with ({{ options | join(', ') }}) {% endif %}
{% endmacro %}

{# The name of an index derives from its columns, so an unchanged one stays. Indexes with other names are not dbt's. #}
{% macro synchronize_indexes(relation) %}
  {% set names = [] %}
  {% for index in config.get('indexes', []) %}
    {% if index.get('unique') %}
      {% do exceptions.raise_compiler_error('Tidemark has no unique indexes: ' ~ index) %}
    {% endif %}
    {% set columns = index['columns'] | join(', ') %}
    {% do names.append('dbt_' ~ local_md5(relation.identifier ~ ' ' ~ columns)) %}
    {% do run_query('create index if not exists ' ~ names[-1] ~ ' on ' ~ relation ~ ' (' ~ columns ~ ')') %}
  {% endfor %}
  {% set query %}
    select indexname from pg_indexes
    where schemaname = {{ dbt.string_literal(dbt.escape_single_quotes(relation.schema)) }}
      and tablename = {{ dbt.string_literal(dbt.escape_single_quotes(relation.identifier)) }}
      and indexname ~ '^dbt_[0-9a-f]{32}$'
  {% endset %}
  {% for row in run_query(query) if row[0] not in names %}
    {% do run_query('drop index ' ~ adapter.quote(relation.schema) ~ '.' ~ row[0]) %}
  {% endfor %}
{% endmacro %}
