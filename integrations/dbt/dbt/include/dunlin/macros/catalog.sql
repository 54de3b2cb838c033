{# How dbt reads the catalog, and writes its grants and descriptions there. #}

{% macro dunlin_text(value) %}
  {{ return("'" ~ value | replace("'", "''") ~ "'") }}
{% endmacro %}

{# As the tables of the schema dunlin name a relation. #}
{% macro dunlin_full_name(relation) %}
  {{ return(dunlin_text(("" if relation.schema == "public" else relation.schema ~ ".") ~ relation.identifier)) }}
{% endmacro %}

{% macro dunlin__current_timestamp() %}now(){% endmacro %}

{% macro dunlin__list_schemas(database) %}
  {{ return(run_query("select nspname from pg_namespace")) }}
{% endmacro %}

{% macro dunlin__check_schema_exists(information_schema, schema) %}
  {{ return(run_query("select count(*) from pg_namespace where nspname = " ~ dunlin_text(schema))) }}
{% endmacro %}

{% macro dunlin__list_relations_without_caching(schema_relation) %}
  {% call statement('relations', fetch_result=True, auto_begin=False) %}
    select {{ dunlin_text(schema_relation.database) }} as database, c.relname, n.nspname,
      case c.relkind when 'r' then 'table' when 'v' then 'view' else 'materialized_view' end as kind
    from pg_class c join pg_namespace n on n.oid = c.relnamespace
    where c.relkind in ('r', 'v', 'm') and n.nspname = {{ dunlin_text(schema_relation.schema) }}
  {% endcall %}
  {{ return(load_result('relations').table) }}
{% endmacro %}

{% macro dunlin__get_columns_in_relation(relation) %}
  {% call statement('columns', fetch_result=True) %}
    select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
    from information_schema.columns
    where table_schema = {{ dunlin_text(relation.schema) }} and table_name = {{ dunlin_text(relation.identifier) }}
    order by ordinal_position
  {% endcall %}
  {{ return(sql_convert_columns_in_relation(load_result('columns').table)) }}
{% endmacro %}

{% macro dunlin__get_catalog(information_schema, schemas) %}
  {% call statement('catalog', fetch_result=True, auto_begin=False) %}
    select {{ dunlin_text(information_schema.database) }} as table_database, n.nspname as table_schema,
      c.relname as table_name,
      case c.relkind when 'r' then 'BASE TABLE' when 'v' then 'VIEW' else 'MATERIALIZED VIEW' end as table_type,
      obj_description(c.oid, 'pg_class') as table_comment, null::text as table_owner,
      a.attname as column_name, a.attnum as column_index, format_type(a.atttypid, a.atttypmod) as column_type,
      col_description(c.oid, a.attnum) as column_comment
    from pg_class c join pg_namespace n on n.oid = c.relnamespace join pg_attribute a on a.attrelid = c.oid
    where c.relkind in ('r', 'v', 'm') and a.attnum > 0 and not a.attisdropped
      and lower(n.nspname) in ({% for schema in schemas %}{{ dunlin_text(schema | lower) }}{{ ", " if not loop.last }}{% endfor %})
    order by 2, 3, 8
  {% endcall %}
  {{ return(load_result('catalog').table) }}
{% endmacro %}

{% macro dunlin__get_show_grant_sql(relation) %}
  select grantee, lower(privilege) as privilege_type from dunlin.grants
  where relation = {{ dunlin_full_name(relation) }} and lower(privilege) <> 'owner'
{% endmacro %}

{% macro dunlin__alter_relation_comment(relation, comment) %}
  comment on {{ relation.type | replace("_", " ") }} {{ relation }} is {{ dunlin_text(comment) }}
{% endmacro %}

{% macro dunlin__alter_column_comment(relation, column_dict) %}
  {% set present = adapter.get_columns_in_relation(relation) | map(attribute="name") | list %}
  {% for name, column in column_dict.items() if name in present %}
    comment on column {{ relation }}.{{ adapter.quote(name) }} is {{ dunlin_text(column.description) }};
  {% endfor %}
  select 1
{% endmacro %}
