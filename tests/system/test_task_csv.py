"""`task submit --file` with CSV as spreadsheets save it."""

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
    ]:
        path.write_bytes(content)
        assert expected in cluster.run_command(*SUBMIT, path, expected_status=1).stderr
    assert cluster.run_json_command("task", "list", "north") == []
