"""Joins dbt's own package of this name when the adapter is run from here. It is not installed."""

from pkgutil import extend_path

__path__ = extend_path(__path__, __name__)
