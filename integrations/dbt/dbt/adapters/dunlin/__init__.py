"""The plugin that dbt loads for a profile with `type: dunlin`."""

from dbt.adapters.base import AdapterPlugin
from dbt.adapters.dunlin.adapter import DunlinAdapter
from dbt.adapters.dunlin.connections import DunlinCredentials
from dbt.include.dunlin import PACKAGE_PATH

Plugin = AdapterPlugin(adapter=DunlinAdapter, credentials=DunlinCredentials, include_path=PACKAGE_PATH)
