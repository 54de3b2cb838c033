"""What users of pandas need. DriversTest runs this with PGHOST and PGPORT set."""

import unittest

import pandas as pd  # type: ignore[import-untyped, import-not-found, unused-ignore]
import sqlalchemy as sa


class Pandas(unittest.TestCase):
    def test_a_frame_is_saved_with_the_defaults_replaced_and_read_back(self) -> None:
        engine = sa.create_engine("postgresql+psycopg://")
        self.addCleanup(engine.dispose)
        with engine.begin() as db:
            db.execute(sa.text("CREATE SCHEMA lab"))
        frame = pd.DataFrame({"card": [7, 8], "score": [0.5, None], "at": pd.to_datetime(["2027-01-01", "2027-01-02"])})

        frame.to_sql("scores", engine, schema="lab")
        frame.to_sql("scores", engine, schema="lab", if_exists="replace")
        frame.to_sql("scores", engine, schema="lab", if_exists="append")

        self.assertEqual(pd.read_sql_table("scores", engine, schema="lab")["card"].sum(), 30)
        with engine.connect().execution_options(stream_results=True) as db:
            chunks = pd.read_sql("SELECT * FROM lab.scores", db, chunksize=3)
            self.assertEqual([len(chunk) for chunk in chunks], [3, 1])


if __name__ == "__main__":
    unittest.main()
