{# dbt drops with CASCADE what it can build again. Retained history cannot be built again, so these macros fail first. #}

{# Returns a row for each relation and each collection with retained history that its DROP ... CASCADE would remove. #}
{% macro list_retained_dependents() %}
  {% set query %}
    with recursive inputs (retained_id, id) as (
      select id, id from tidemark.objects where retain_history_ms > 0
      union
      select retained_id, dependency_id from inputs join tidemark.dependencies using (id)
    )
    select input.schema, input.name, input.type, retained.schema || '.' || retained.name as retained_name
    from inputs
    join tidemark.objects input on input.id = inputs.id
    join tidemark.objects retained on retained.id = inputs.retained_id
    order by retained_name
  {% endset %}
  {{ return(run_query(query).rows) }}
{% endmacro %}

{# Fails if `rows`, which are those of list_retained_dependents for one relation, are not empty. #}
{% macro check_no_retained_history(rows, remedy) %}
  {% if rows %}
    {% do exceptions.raise_compiler_error(
      'dbt would drop ' ~ rows[0]['schema'] ~ '.' ~ rows[0]['name'] ~ ', and with it the retained history of '
      ~ rows | map(attribute='retained_name') | join(', ') ~ '. ' ~ remedy
      ~ ' To discard that history, run ALTER ... RESET (RETAIN HISTORY) first.'
    ) %}
  {% endif %}
{% endmacro %}

{# Ignores case, because a project without `quoting` creates its relations under folded names. #}
{% macro select_relation_rows(rows, schema, name) %}
  {% set matches = [] %}
  {% for row in rows if row['schema'] | lower == schema | lower and row['name'] | lower == name | lower %}
    {% do matches.append(row) %}
  {% endfor %}
  {{ return(matches) }}
{% endmacro %}

{# Returns the identifiers of the nodes to check. `dbt retry` does not reveal its selection, so there they are all nodes
   that the repeated command can run. #}
{% macro list_checked_ids() %}
  {% if selected_resources %} {{ return(selected_resources) }} {% endif %}
  {% set types = {'build': ['model', 'seed', 'test'], 'run': ['model'], 'seed': ['seed'], 'test': ['test']}[flags.WHICH] %}
  {{ return(graph.nodes.values() | selectattr('resource_type', 'in', types) | map(attribute='unique_id') | list) }}
{% endmacro %}

{# Fails before the first node runs if a seed, a test or a stock materialization would drop retained history. #}
{% macro check_selected_resources() %}
  {% if execute and flags.WHICH in ['build', 'run', 'seed', 'test'] %}
    {% set retained_rows = tidemark.list_retained_dependents() %}
    {% for id in tidemark.list_checked_ids() if id in graph.nodes %}
      {% set node = graph.nodes[id] %}
      {% set materialized = node.config.materialized %}
      {% set is_full_refresh = flags.FULL_REFRESH if node.config.get('full_refresh') is none else node.config.full_refresh %}
      {% set kept_type = {'seed': 'table', 'incremental': 'table', 'materialized_view': 'materialized view'}.get(materialized) %}
      {% set rows = tidemark.select_relation_rows(retained_rows, node.schema, node.alias) %}
      {% if materialized in ['view', 'table'] or (kept_type and rows and rows[0]['type'] != kept_type) %}
        {% do tidemark.check_no_retained_history(rows, 'Exclude ' ~ node.name ~ ' from the run, or use a live materialization.') %}
      {% elif materialized == 'test' and (flags.STORE_FAILURES if node.config.get('store_failures') is none else node.config.store_failures) %}
        {% do tidemark.check_no_retained_history(rows, 'Set store_failures: false for ' ~ node.name ~ '.') %}
      {% elif kept_type and is_full_refresh %}
        {% do tidemark.check_no_retained_history(rows, 'Set full_refresh: false for ' ~ node.name ~ '.') %}
      {% endif %}
      {# An interrupted run leaves the former relation under this name, with its dependents. The next run drops it. #}
      {% if materialized in ['view', 'table', 'incremental', 'materialized_view'] %}
        {% set rows = tidemark.select_relation_rows(retained_rows, node.schema, node.alias[:51] ~ '__dbt_backup') %}
        {% do tidemark.check_no_retained_history(rows, 'Run the models that read it first.') %}
      {% endif %}
    {% endfor %}
  {% endif %}
{% endmacro %}
