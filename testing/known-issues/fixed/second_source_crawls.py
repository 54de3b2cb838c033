"""Rows have moved from b to a, in no order of their keys. A new source of b must catch up at about its usual pace."""

import json
import random

from confluent_kafka import Producer
from rig import expect, until
from scenes.feed import await_offset, status
from scenes.shop import Shop

ROWS, STEP = 150_000, 500


def load(cluster, kafka, into):
    cluster.found()
    shop, producer, keys = Shop(kafka), Producer(kafka.client), list(range(1, ROWS + 1))
    transactions = iter(range(1, 1 << 20))

    def commit(some, *changes):
        number = next(transactions)
        for table, op in changes:
            for order, key in enumerate(some, 1):
                lsn = 10_000 * number + order + STEP * (table == "a")
                source = {"connector": "other", "name": "shop", "db": "shop", "schema": "public", "table": table}
                source |= {"txId": number, "sequence": f'["{10_000 * number}","{lsn}"]'}
                event = {"op": op, "before" if op == "d" else "after": {"id": key, "n": 1}, "source": source}
                event["transaction"] = {"id": f"{number}:{lsn}", "data_collection_order": order}
                producer.produce(shop.prefix + table, json.dumps(event), json.dumps({"id": key}))
        counts = [{"data_collection": f"public.{table}", "event_count": len(some)} for table, _ in changes]
        producer.produce(
            "shop.transaction", json.dumps({"status": "END", "id": f"{number}:9", "data_collections": counts})
        )
        assert producer.flush(60) == 0

    for first in range(0, ROWS, STEP):
        commit(keys[first : first + STEP], ("b", "c"))
    random.Random(1).shuffle(keys)
    for first in range(0, ROWS, STEP):
        commit(keys[first : first + STEP], ("b", "d"), ("a", "c"))
    shop.follow("a", "t")
    await_offset(cluster, "a_in", ROWS)
    shop.follow("b", into)
    is_done = until(lambda: status(cluster, "b_in")[1] == 2 * ROWS, 60)
    expect(is_done, f"after 60 s it has read {status(cluster, 'b_in')[1]} of {2 * ROWS} records")


def test(cluster, kafka):
    load(cluster, kafka, "t")


def test_control(cluster, kafka):
    load(cluster, kafka, "own")
