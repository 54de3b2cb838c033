-- The kinds of statement that dbt-postgres 1.11 sends for a seed and three models. dbt itself is not run.
select count(*) from pg_namespace where nspname = 'marts'
create schema if not exists "marts"
BEGIN
create table "DB"."marts"."seed" ("id" integer, "amount" float8, "at" timestamp without time zone)
insert into "DB"."marts"."seed" ("id", "amount", "at") values (1, 1.5, '2027-01-01T10:00:00'::timestamp), (2, 3, NULL)
COMMIT
BEGIN
/* {"app": "dbt"} */ create view "DB"."marts"."stg__dbt_tmp" as (select * from "DB"."marts"."seed");
alter table "DB"."marts"."stg__dbt_tmp" rename to "stg"
comment on view "DB"."marts"."stg" is $dbt_comment_literal_block$Staged$dbt_comment_literal_block$;
comment on column "DB"."marts"."stg".id is $dbt_comment_literal_block$Its key$dbt_comment_literal_block$;
COMMIT
drop view if exists "DB"."marts"."stg__dbt_backup" cascade
BEGIN
create table "DB"."marts"."fact__dbt_tmp" as (select id, amount from "DB"."marts"."stg");
alter table "DB"."marts"."fact__dbt_tmp" rename to "fact"
create index if not exists "a1" on "DB"."marts"."fact" (id)
COMMIT
BEGIN
create materialized view if not exists "DB"."marts"."live" as select id, sum(amount) from "DB"."marts"."stg" group by 1; create index if not exists "b2" on "DB"."marts"."live" using btree (id)
grant select on "DB"."marts"."fact" to public
COMMIT
refresh materialized view "DB"."marts"."live"
select tablename, 'table' from pg_tables where schemaname ilike 'marts' union all select viewname, 'view' from pg_views where schemaname ilike 'marts' union all select matviewname, 'materialized_view' from pg_matviews where schemaname ilike 'marts' union all select distinct proname, 'function' from pg_proc join pg_namespace s on pronamespace = s.oid where s.nspname ilike 'marts' order by 1
select distinct v.relname, t.relname from pg_class v join pg_depend own on own.refobjid = v.oid and own.classid = 'pg_rewrite'::regclass and own.refclassid = 'pg_class'::regclass and own.deptype = 'i' join pg_depend used on used.objid = own.objid and used.classid = 'pg_rewrite'::regclass and used.refobjid != own.refobjid join pg_class t on t.oid = used.refobjid join pg_namespace s on s.oid = t.relnamespace and s.nspname != 'information_schema' and s.nspname not like 'pg\_%' order by 1, 2
select i.relname, m.amname, x.indisunique, array_to_string(array_agg(a.attname), ',') from pg_index x join pg_class i on i.oid = x.indexrelid join pg_am m on m.oid = i.relam join pg_class t on t.oid = x.indrelid join pg_attribute a on a.attrelid = t.oid and a.attnum = any(x.indkey) where t.relname = 'live' group by 1, 2, 3 order by 1, 2, 3
select grantee, privilege_type from "DB".INFORMATION_SCHEMA.role_table_grants where grantor = current_role and grantee != current_role and table_schema = 'marts' and table_name = 'fact'
select t.relname, a.attname, format_type(a.atttypid, a.atttypmod), td.description, ad.description from pg_namespace s join pg_class t on t.relnamespace = s.oid join pg_attribute a on a.attrelid = t.oid left join pg_description td on td.objoid = t.oid and td.objsubid = 0 left join pg_description ad on ad.objoid = t.oid and ad.objsubid = a.attnum where upper(s.nspname) = 'MARTS' and not pg_is_other_temp_schema(s.oid) and t.relpersistence in ('p', 'u') and t.relkind in ('r', 'v', 'm') and a.attnum > 0 order by 1, 2
-- The second run swaps each model for a new one.
BEGIN
create view "DB"."marts"."stg__dbt_tmp" as (select * from "DB"."marts"."seed" where id > 1);
alter table "DB"."marts"."stg" rename to "stg__dbt_backup"
alter table "DB"."marts"."stg__dbt_tmp" rename to "stg"
COMMIT
drop view if exists "DB"."marts"."stg__dbt_backup" cascade
BEGIN
create table "DB"."marts"."fact__dbt_tmp" as (select id, amount from "DB"."marts"."stg");
alter table "DB"."marts"."fact" rename to "fact__dbt_backup"
alter table "DB"."marts"."fact__dbt_tmp" rename to "fact"
COMMIT
drop table if exists "DB"."marts"."fact__dbt_backup" cascade
select count(*) as failures, count(*) != 0 as should_warn from (select id from "DB"."marts"."fact" group by id having count(*) > 0) dbt_internal_test
select relname from pg_class where relnamespace = 'marts'::regnamespace order by 1
