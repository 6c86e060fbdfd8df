#!/usr/bin/python3
"""Copies a site's pick feed into SQLite, each task exactly once, until it is stopped.

A page of picks and the cursor after it are stored in one transaction. Wherever this program
crashes, the next run continues from the last stored page. A pick that a recovery repeats is
skipped by its task id. The token is read from FLEETBRAIN_TOKEN.
"""

import argparse
import os
import sqlite3
import sys

from fleetbrain.client import ApiError, Client, PickPage, UnavailableError

SCHEMA = """
CREATE TABLE IF NOT EXISTS picks (
    site TEXT NOT NULL, cursor TEXT NOT NULL, task_id TEXT NOT NULL, robot INTEGER,
    saved_at TEXT NOT NULL);
CREATE INDEX IF NOT EXISTS picks_by_task ON picks (site, task_id);
CREATE TABLE IF NOT EXISTS cursors (site TEXT PRIMARY KEY, cursor TEXT NOT NULL);
"""
# A unique index would fail on a table that an earlier release has given a repeat.
INSERT_NEW_PICK = """
INSERT INTO picks SELECT ?1, ?2, ?3, ?4, ?5
WHERE NOT EXISTS (SELECT 1 FROM picks WHERE site = ?1 AND task_id = ?3)
"""


def read_cursor(database: sqlite3.Connection, site: str) -> str:
    with database:
        database.execute("INSERT OR IGNORE INTO cursors VALUES (?, '0')", (site,))
        return str(database.execute(
            "SELECT cursor FROM cursors WHERE site = ?", (site,)).fetchone()[0])


def store_page(database: sqlite3.Connection, site: str, cursor: str, page: PickPage) -> None:
    """Stores nothing if another copy of this program has moved the cursor since it was read."""
    with database:
        update = database.execute("UPDATE cursors SET cursor = ? WHERE site = ? AND cursor = ?",
                                  (page.next, site, cursor))
        if update.rowcount == 1:
            database.executemany(INSERT_NEW_PICK, [
                (site, pick.cursor, pick.task_id, pick.robot, pick.saved_at.isoformat())
                for pick in page.picks])


def copy_picks(client: Client, database: sqlite3.Connection, site: str) -> None:
    database.executescript(SCHEMA)
    while True:
        cursor = read_cursor(database, site)
        try:
            store_page(database, site, cursor, client.read_picks(cursor, wait_s=30))
        except UnavailableError as error:
            print(f"retrying: {error}", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database")
    parser.add_argument("site")
    parser.add_argument("urls", nargs="+", metavar="url", help="the API address of a brain")
    parser.add_argument("--ca-file", help="the cluster's certificate authority, for https")
    arguments = parser.parse_args()
    token = os.environ.get("FLEETBRAIN_TOKEN") or sys.exit("FLEETBRAIN_TOKEN is not set")
    try:
        with Client(arguments.urls, token, arguments.site, ca_file=arguments.ca_file) as client:
            copy_picks(client, sqlite3.connect(arguments.database), arguments.site)
    except (ApiError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
