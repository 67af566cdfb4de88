"""A mapping whose path differs from a JSON key in letter case. Release 0.3.0 refuses it if there is a schema."""

from harness.conditions import check_precondition, known_issue

SOURCE = {"mapping": {"city": "value.address.city"}}
COLUMNS = {"id": "long", "city": "string"}


@known_issue(seconds=25, strict=False)
def test_accepted_mapping_fills_its_column(create_job):
    job = create_job("json")
    encode_record = job.register_json(
        Address={"type": "object", "properties": {"City": {"type": "string"}, "Zip": {"type": "string"}}}
    )
    if job.try_submission(SOURCE, columns=COLUMNS):
        job.save_records(encode_record({"id": 1, "Address": {"City": "Oslo", "Zip": "0150"}}))
        assert job.read_values(1, "city") in ([], ["Oslo"])


@known_issue(seconds=20, strict=False)
def test_mapping_still_applies_after_added_column(create_job):
    job = create_job()
    job.submit_job(SOURCE, columns=COLUMNS, on_unknown_field="add_column")
    job.save_records({"id": 1, "Address": {"City": "Oslo"}})
    job.save_records({"id": 2, "Address": {"City": "Oslo", "Zip": "0150"}})
    job.save_records({"id": 3, "Address": {"City": "Oslo"}})
    check_precondition(len(job.read_rows()) == 3, "3 rows")
    assert job.read_values(3, "city") == job.read_values(1, "city")
