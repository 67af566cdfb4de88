"""A change event whose keys are flattened with dots, as by the Flatten transformation of Kafka Connect."""

from harness.conditions import check_precondition, known_issue

DELETE_EVENT = {"op": "d", "before.id": 1, "after.id": None}


@known_issue(seconds=20, strict=False)
def test_flattened_delete_event_is_not_row_of_nulls(create_job):
    job = create_job()
    job.submit_job({"mapping": {"id": "value.after.id"}}, columns={"id": "long"}, on_unknown_field="ignore")
    job.save_records({"op": "c", "before.id": None, "after.id": 1}, DELETE_EVENT)
    check_precondition(job.read_values(1, "id") == [1], "the row of the insert event")
    assert job.read_rows() == [{"id": 1}]
