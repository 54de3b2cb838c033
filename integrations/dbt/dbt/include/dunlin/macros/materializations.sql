{# A model is changed in place, so its grants, sinks and subscribers stay, and the views over it follow. #}

{% materialization materialized_view, adapter='dunlin' %}
  {{ return(dunlin_deploy('materialized_view', dunlin_materialized_view_sql)) }}
{% endmaterialization %}

{% materialization view, adapter='dunlin' %}
  {{ return(dunlin_deploy('view', dunlin_view_sql)) }}
{% endmaterialization %}

{% materialization table, adapter='dunlin' %}
  {{ return(dunlin_deploy('table', dunlin_table_sql)) }}
{% endmaterialization %}

{% materialization incremental, adapter='dunlin' %}
  {{ exceptions.raise_compiler_error("Dunlin has no incremental models. Use materialized_view, which is always up to date.") }}
{% endmaterialization %}

{% materialization snapshot, adapter='dunlin' %}
  {{ exceptions.raise_compiler_error("Dunlin has no snapshots. Keep a history with CREATE SINK ... INTO, in a post_hook.") }}
{% endmaterialization %}


{# statement_for(target, exists) gives the SQL that deploys the model, or nothing if that is up to date. #}
{% macro dunlin_deploy(kind, statement_for) %}
  {% set existing = load_cached_relation(this) %}
  {% set target = this.incorporate(type=kind) %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}

  {% if existing is not none and existing.type != kind %}
    {% do dunlin_drop_to_recreate(existing, "it is a " ~ existing.type ~ " now") %}
    {% set existing = none %}
  {% endif %}
  {% set deployment = statement_for(target, existing is not none) | trim %}
  {% if deployment %}
    {% call statement('main') %}{{ config.get('sql_header') or '' }} {{ deployment }}{% endcall %}
  {% else %}
    {% do store_raw_result(name='main', message='UNCHANGED', code='UNCHANGED', rows_affected='-1') %}
    {# dbt commits only a transaction that it has begun. #}
    {% call statement('begin') %}select 1{% endcall %}
  {% endif %}

  {% do apply_grants(target, config.get('grants'), should_revoke=existing is not none) %}
  {% do persist_docs(target, model) %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [target]}) }}
{% endmacro %}

{% macro dunlin_drop_to_recreate(relation, reason) %}
  {% if not should_full_refresh() %}
    {{ exceptions.raise_compiler_error(
      relation ~ " cannot be changed in place: " ~ reason ~ ". With --full-refresh it is dropped and created again, "
      ~ "and loses its subscribers and the grants that dbt does not manage.") }}
  {% endif %}
  {% call statement('drop') %}{{ get_drop_sql(relation) }}{% endcall %}
{% endmacro %}

{# The cluster keeps a query's text from its first word to its last, so the parentheses keep its comments in. #}
{% macro dunlin_query() %}
  {% if config.get('contract').enforced %}{% do get_assert_columns_equivalent(sql) %}{% endif %}
  {{ return("(\n" ~ sql ~ "\n)") }}
{% endmacro %}

{# A stored * does not grow, so the same text may need a replace once its input has other columns. #}
{% macro dunlin_materialized_view_sql(target, exists) %}
  {% set query = dunlin_query() %}
  {% if exists and not should_full_refresh() %}
    {% set deployed = run_query(
      "select 1 from dunlin.queries where state <> 'building' and name = " ~ dunlin_full_name(target)
      ~ " and sql = " ~ dunlin_text(query)) %}
    {% if deployed | length > 0 and dunlin_column_names(query) == dunlin_column_names("table " ~ target) %}
      {{ return('') }}
    {% endif %}
  {% endif %}
  {{ return("create or replace materialized view " ~ target ~ " as " ~ query) }}
{% endmacro %}

{% macro dunlin_column_names(query) %}
  {{ return(adapter.describe(query) | map('first') | list) }}
{% endmacro %}

{# The cluster itself leaves a plain view alone if it is the same. #}
{% macro dunlin_view_sql(target, exists) %}
  {{ return("create or replace view " ~ target ~ " as " ~ dunlin_query()) }}
{% endmacro %}

{# The rows are swapped in one transaction, so the views over the table see only the difference. #}
{% macro dunlin_table_sql(target, exists) %}
  {% set query = dunlin_query() %}
  {% if exists and adapter.describe(query) == adapter.describe("table " ~ target) %}
    {{ return("delete from " ~ target ~ "; insert into " ~ target ~ " select * from " ~ query ~ " as model") }}
  {% elif exists %}
    {% do dunlin_drop_to_recreate(target, "its columns differ") %}
  {% endif %}
  {{ return("create table " ~ target ~ " as " ~ query) }}
{% endmacro %}

{# A seed keeps its table too, even with --full-refresh, unless it has other columns. #}
{% macro dunlin__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {% set columns = [] %}
  {% for name in agate_table.column_names %}
    {% set type = model.config.column_types.get(name, adapter.convert_type(agate_table, loop.index0)) %}
    {% do columns.append("null::" ~ type ~ " as " ~ adapter.quote_seed_column(name, model.config.get("quote_columns"))) %}
  {% endfor %}
  {% if adapter.describe("select " ~ columns | join(", ")) != adapter.describe("table " ~ old_relation) %}
    {% do dunlin_drop_to_recreate(old_relation, "its columns differ") %}
    {{ return(create_csv_table(model, agate_table)) }}
  {% endif %}
  {% call statement('reset') %}delete from {{ old_relation }}{% endcall %}
  {{ return("delete from " ~ old_relation) }}
{% endmacro %}

{# dbt's own forms of these cascade, which would take rules and sinks with them. #}
{% macro dunlin__drop_table(relation) %}drop table if exists {{ relation }}{% endmacro %}
{% macro dunlin__drop_view(relation) %}drop view if exists {{ relation }}{% endmacro %}
{% macro dunlin__drop_materialized_view(relation) %}drop materialized view if exists {{ relation }}{% endmacro %}

{# There are no temporary tables. A unit test makes an empty one to learn its types, and drops it again. #}
{% macro dunlin__create_table_as(temporary, relation, sql) %}
  create table {{ relation }} as ({{ sql }}
  )
{% endmacro %}
