"""`task submit --file` with CSV as spreadsheets save it."""

import random
import string
from pathlib import Path

from local_cluster import LocalCluster

SUBMIT = ("task", "submit", "north", "--file")
CLEAN_CSV = """id,priority,robot,labels,group,due_at,payload.Bin
007,5,,"tool=suction,zone=a",w\xe4ve,2027-07-01T12:00:00Z,"A ""1"", left"
b,-1,3,,,,
"""
GERMAN_CSV = ("\ufeffsep=;\r\nPicks for July;;;;;;;\r\n;;;;;;;\r\n"
              "ID; Priority;Robot;Labels;Group;Due at;Payload.Bin;\r\n"
              '007;5,00;;zone=a tool=suction;w\xe4ve;01.07.2027 14:00;"A ""1"", left";\r\n'
              "\r\nb;-1;3.0;;;;;\r\n;;;;;;;\r\n")


def test_every_spelling_submits_the_same_tasks(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "tasks.csv"
    path.write_bytes(CLEAN_CSV.encode())
    result = cluster.run_command(*SUBMIT, path)
    assert "2 new" in result.stdout and "no robot can take 2" in result.stderr
    task = cluster.run_json_command("task", "show", "north", "007")
    assert [task[key] for key in ("priority", "labels", "group", "due_at", "payload")] == [
        5, ["tool=suction", "zone=a"], "w\xe4ve", "2027-07-01T12:00:00.000Z",
        {"Bin": 'A "1", left'}]
    for text, options in [
        (GERMAN_CSV, ["--time-zone", "Europe/Berlin", "--date-format", "%d.%m.%Y %H:%M"]),
        (GERMAN_CSV.replace(";", "\t").replace("01.07.2027 14:00", "2027-07-01 14:00+02:00"), []),
        (CLEAN_CSV.replace("\n", "\r").strip(), []),
        (CLEAN_CSV.replace("\nb,", f"\n\ufeff{CLEAN_CSV.splitlines()[0]}\nb,"), []),
    ]:
        path.write_bytes(text.encode())
        assert "2 already submitted" in cluster.run_command(*SUBMIT, path, *options).stdout


def test_ambiguous_file_names_its_cause(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "tasks.csv"
    for content, expected in [
        (b"id\na\n1.23457E+11\n", ":3: \"id\" is 1.23457E+11"),
        (b"id,due_at\na,01/02/2027 14:00\n", "--date-format"),
        (b"id,due_at\na,2027-01-02 14:00\n", "--time-zone"),
        (b"id,priority\na,1.000\n", "priority must be an integer"),
        (b"id,bin\na,1\n", "payload.NAME"),
        (b"id,payload\na,text\n", "must be JSON"),
        (b"id,group,Group\na,b,c\n", "appears twice"),
        (b"id,group\na,w\xe4ve\n", "CSV UTF-8"),
        (b'id,group\na,"wave\nb,c\n', ":2: a quoted cell"),
        (b"id,group\na,b,c\n", "without a name"),
        (b"id,group\na,b\nc\n", ":3: the row has 1 cells"),
        (b"id,group\n", "no task"),
        (b"id,priority\na,1\nTotal,1\n", "row of totals"),
        (b"id,priority\na,1\nwave-7 Total,1\n", "row of totals"),
        (b"id\na\nGesamtergebnis\n", "row of totals"),
        ("id\na\nTotal g\xe9n\xe9ral\n".encode(), "row of totals"),
        (b"group,id\nw,a\nTotal,1\n", "row of totals"),
        (b"group,id\nw,a\nw,b\nGrand Count,2\n", ":4: id=\"2\" lacks the shape"),
        (b"group,id\nv,4501\nw,4502\nTotal,9003\n", "row of totals"),
        (b"group,id\nv,7\nw,4501\nw,4502\nw Som,9003\n", "row of totals"),
        (b"id,group\na,w\n1,w Aantal\n", "row of totals"),
        ("id\na\n合计：\n".encode(), "row of totals"),
        (b"id,group\na,w\nAugust,\nid,group\nb,w\n", "another title"),
        (b"id\n1.23457e+11\n", "dropped digits"),
        (b"id,payload.code\na,-1.2E+11\n", "dropped digits"),
        (b"id,payload.code\na,+1.2E+11\n", "dropped digits"),
        (b"id,due_at\na,2027-01-02 14:00-16:00\n", "time range"),
        (b"id,due_at\na,2027-01-02 08:00-10:00\n", "time range"),
        (b"id,group\na,b\nID,Group\n", ":3: the row is a second header"),
        (b"id,payload.to\na,b\npayload.to,id\n", "second header"),
        (b"id\na\nid;group\n", "second header"),
        (b"July\nid\na\nAugust\nid\nb\n", "another title"),
        ("id\na\ufeffid\nb\n".encode(), "byte order mark"),
    ]:
        path.write_bytes(content)
        assert expected in cluster.run_command(*SUBMIT, path, expected_status=1).stderr
    assert cluster.run_json_command("task", "list", "north") == []
    path.write_text("id,payload.country\ntotal-7,ID\nsummer,Total\n")
    assert "2 new" in cluster.run_command(*SUBMIT, path).stdout
    path.write_text("payload.action,id\ncount,1\ncount,2\ncount,4500012\n")
    assert "3 new" in cluster.run_command(*SUBMIT, path).stdout
    path.write_text("id,payload.item,payload.quantity\n"
                    "8,Tea,1\n7,Milk,1\n6,Juice,1\n5,Cola,2\n4,Cola Zero,2\n")
    assert "5 new" in cluster.run_command(*SUBMIT, path).stdout


def test_footer_in_any_words_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "tasks.csv"
    header = "id,payload.bin,payload.quantity\n"
    footers = ["Everything,,18", "End of report,,", "Printed by,J. Smith,", "Generated,2027-01-10,",
               "Page 1 of 1,,", "*** END ***,,", "2 rows selected.,,", "Lines:2,,", "kaikki,,18",
               "Πλήθος,,2", "2,,18", "2,Everything,18", "CONFIDENTIAL,,",
               "sub-total,,18", "total,all bins,18", "Total(2),,18", "TOTAL2027,,18", "Page1/1,,",
               "2027-01-10,,", "-,,", "-----,-----,--"]
    files = [f"{header}{ids[0]},A-12,6\n{ids[1]},A-13,12\n{footer}\n" for footer in footers
             for ids in (("SO-17", "SO-18"), ("4501", "4502"), ("SO 1001", "SO 1002"))]
    files += [f"{header}Everything,,18\nSO-17,A-12,6\nSO-18,A-13,12\n",
              f"{header}SO-17,A-12,6\n10.01.2027,,\n",
              f"{header}Apple,,6\nPear,,12\nTotal,,\n",
              f"{header}Apple,,6\nPear,,12\nFruit,,18\n",
              f"{header}apple,A-12,6\npear,A-13,12\ntotal,,\n",
              f"{header}Order 7,A-12,6\nPage 1,,\n",
              f"{header}Order 7,A-12,6\nPage 1,,\nOrder 8,A-13,12\nPage 2,,\n",
              f"{header}ORDER-7,A-12,6\nORDER-8,A-13,12\nTOTAL-2,,18\n",
              "id\nOrder 7\nOrder 8\nPage 1\n", "id\norder-7\norder-8\npage-1\n"]
    for text in files:
        path.write_text(text)
        assert "--all-rows" in cluster.run_command(*SUBMIT, path, expected_status=1).stderr, text
    assert cluster.run_json_command("task", "list", "north") == []
    assert "3 new" in cluster.run_command(*SUBMIT, path, "--all-rows").stdout


def test_ids_of_one_shape_are_accepted(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "tasks.csv"
    generator = random.Random(1)
    for ids in [
        generator.sample(range(1, 10), 9), range(10, 100, 10), "abc",
        ["SO-17", "RMA_4", "order-a", "4711", "wms:1:a"], ["Total 7", "Total 8", "Order 9"],
        ["".join(generator.choices(string.ascii_letters + string.digits, k=8)) for _ in range(500)],
    ]:
        path.write_text("id,payload.item,payload.quantity\n" + "".join(
            f"{task_id},{'Total' if index == 2 else 'Tea'},{index + 1}\n"
            for index, task_id in enumerate(ids)))
        assert f"{len(ids)} new" in cluster.run_command(*SUBMIT, path).stdout


def test_lists_of_ids_are_accepted(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "tasks.csv"
    generator = random.Random(1)
    for ids in [["A1", "A2", "B1"], ["SO-1", "SO-2", "RMA-1"], ["apple", "pear", "plum"],
                ["Order 1", "Order 2", "Return 1", "Return 2"], ["wave-1", "rush-1"],
                *([f"7{generator.randbytes(3).hex()}" for _ in range(size)] for size in (3, 900))]:
        path.write_text("id\n" + "\n".join(ids))
        assert f"{len(ids)} new" in cluster.run_command(*SUBMIT, path).stdout


def test_due_time_must_identify_one_instant(cluster: LocalCluster) -> None:
    submit = ("task", "submit", "north", "a", "--time-zone", "Europe/Berlin")
    for text, pattern, expected_error in [
        ("14:00", "%H:%M", "must have the year"),
        ("31-Jan", "%d-%b", "must have the year"),
        ("2027-045", "%Y-%j", "must have the year"),
        ("2027-01-31 02:00", "%F %I:%M", "%I with %p"),
        ("2027-01-31 02:00 PM", "%F %H:%M %p", "needs the hour as %I"),
        ("2027-01-31 14:05", "%Y-%m-%d %H:%m", "%m twice"),
        ("2027-01-31 14:05", "%F %H:%m", "%m twice"),
        ("2027-01-31 14:05:30", "%F %H:%M:%s", "seconds since 1970"),
        ("2027-01-31 14:00 UTC", "%F %R %Z", "has %Z"),
        ("2027-01-31 14:00Z", "%F %RZ", "is in UTC"),
        ("2027-03-28 02:30", "%F %R", "clock change"),
        ("2027-10-31 02:30", "%F %R", "clock change"),
    ]:
        assert expected_error in cluster.run_command(
            *submit, "--due", text, "--date-format", pattern, expected_status=1).stderr
    # Another instant would be a conflict.
    for text, pattern in [("31-Jan-27", "%d-%b-%y"), ("1/31/2027 12:00 AM", "%m/%d/%Y %I:%M %p"),
                          ("1801350000", "%s"), ("2027-01-30T23:00:00Z", "%FT%T%z")]:
        cluster.run_command(*submit, "--due", text, "--date-format", pattern)
    for text in ("2027-01-30T18:00-05:00", "2027-01-30 18:00:00-05:00"):
        cluster.run_command(*submit, "--due", text)
    task = cluster.run_json_command("task", "show", "north", "a")
    assert task["due_at"] == "2027-01-30T23:00:00.000Z"
