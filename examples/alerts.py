"""Records each change of a view once in a SQLite file, through the death of a node or of this program.

    alerts.py VIEW FILE

The view has two columns of text. This needs the Python client, and connects as psql does.
"""

import sqlite3
import sys

import dunlin

store = sqlite3.connect(sys.argv[2])
store.executescript("""
    CREATE TABLE IF NOT EXISTS open (key PRIMARY KEY, rule, subject);
    CREATE TABLE IF NOT EXISTS history (version, is_open, cause, rule, subject);
    CREATE TABLE IF NOT EXISTS position AS SELECT NULL AS position""")
[(position,)] = store.execute("SELECT * FROM position")
rows = {row[0]: row[1:] for row in store.execute("SELECT * FROM open")}

for update in dunlin.Client().follow(sys.argv[1], position=position, rows=rows):
    with store:
        for key, before, after, cause in update.changes:
            store.execute("DELETE FROM open WHERE key = ?", [key])
            if after:
                store.execute("INSERT INTO open VALUES (?, ?, ?)", [key, *after])
            told = [update.version, bool(after), cause, *(after or before or ())]
            store.execute("INSERT INTO history VALUES (?, ?, ?, ?, ?)", told)
        store.execute("UPDATE position SET position = ?", [update.position])
