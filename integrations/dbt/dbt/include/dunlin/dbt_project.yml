name: dbt_dunlin
version: 0.9.0
config-version: 2
macro-paths: [macros]
