"""A writer that uses only docs/writer-protocol.md: no log, one coordinator node, one unpartitioned table.

It commits the rows (slice, source_offset) for each offset below an end offset. The directory of the modules that protoc
generates from job.proto and session.proto must be on the module search path.
"""

import importlib
import json
import queue
import secrets
from collections.abc import Iterator
from typing import Any

import grpc  # type: ignore[import-untyped]
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow.fs import S3FileSystem

HEARTBEAT_INTERVAL_SECONDS = 0.1
MAX_ROWS_PER_SLICE_AND_EPOCH = 10


class MinimalWriter:
    def __init__(self, job: str, writer_id: str, storage: S3FileSystem, end_offset: int) -> None:
        self._protocol = importlib.import_module("epochsink.v1.session_pb2")
        self._job = job
        self._writer_id = writer_id
        self._storage = storage
        self._end_offset = end_offset
        self._outbox: queue.Queue[Any] = queue.Queue()
        self._sequence = 1
        self._align: Any = None
        self._member_index = 0
        self._offsets: dict[int, int] = {}
        self._next_epoch = 0
        self._final_epoch: int | None = None

    def run_until_saved(self, address: str, timeout_seconds: float) -> None:
        """Return when the rows of this writer's slices are saved."""
        self._outbox.put({"hello": {"protocol_version": 1, "process_id": secrets.token_hex(16)}})
        self._send_message(watch_job={})
        with grpc.insecure_channel(address, options=[("grpc.enable_http_proxy", 0)]) as channel:
            connect = channel.stream_stream(
                "/epochsink.v1.Session/Connect",
                self._protocol.WriterBatch.SerializeToString,
                self._protocol.CoordinatorBatch.FromString,
            )
            for batch in connect(self._generate_batches(), timeout=timeout_seconds):
                for message in batch.messages:
                    self._handle_message(message)

    def _generate_batches(self) -> Iterator[Any]:
        """Run on a thread of gRPC, so heartbeats continue during an upload. The stream ends after Leave."""
        message = {}
        while "leave" not in message:
            try:
                message = self._outbox.get(timeout=HEARTBEAT_INTERVAL_SECONDS)
                yield self._protocol.WriterBatch(messages=[message])
            except queue.Empty:
                yield self._protocol.WriterBatch()

    def _send_message(self, **body: object) -> None:
        self._outbox.put({"job": self._job, **body})

    def _send_join(self, round_id: object = None) -> None:
        if self._align is not None:
            self._align = None
            self._sequence += 1
        self._send_message(join={"writer_id": self._writer_id, "sequence": self._sequence, "round": round_id})

    def _handle_message(self, message: Any) -> None:
        match message.WhichOneof("body"):
            case "job_owner" if message.job_owner.term > 0:
                self._send_join()
            case "round_opened":
                self._send_join(message.round_opened.round)
            case "align":
                self._accept_align(message.align)
            case "progress" if self._align is not None and message.progress.round == self._align.round:
                self._accept_progress(message.progress)
            case "refusal":
                code = self._protocol.RefusalCode.Name(message.refusal.code).removeprefix("REFUSAL_CODE_")
                # After these, the coordinator sends JobOwner or RoundOpened when the writer is needed.
                if code not in ("NOT_OWNER", "NO_OPEN_ROUND", "SURPLUS", "LATE_JOIN", "WRONG_ROUND"):
                    raise RuntimeError(f"{code}: {message.refusal.reason}")

    def _accept_align(self, align: Any) -> None:
        for assignment in align.assignments:
            if assignment.writer_id == self._writer_id and assignment.join_sequence == self._sequence:
                self._align = align
                self._member_index = assignment.member_index
                self._offsets = dict(zip(assignment.slices, assignment.resume_offsets, strict=True))
                self._next_epoch = align.resume_epoch
                self._final_epoch = None

    def _accept_progress(self, progress: Any) -> None:
        if self._final_epoch is not None and progress.saved_epoch >= self._final_epoch:
            self._send_message(leave={"writer_id": self._writer_id, "join_sequence": self._sequence})
            return
        while self._next_epoch <= progress.closed_epoch:
            self._report_epoch(self._next_epoch)
            self._next_epoch += 1

    def _report_epoch(self, epoch: int) -> None:
        ranges = []
        rows: list[dict[str, int]] = []
        for index, start in self._offsets.items():
            end = max(start, min(start + MAX_ROWS_PER_SLICE_AND_EPOCH, self._end_offset))
            ranges.append({"slice": index, "start_offset": start, "end_offset": end, "record_count": end - start})
            rows += ({"slice": index, "source_offset": offset} for offset in range(start, end))
            self._offsets[index] = end
        files = [self._stage_file(epoch, rows)] if rows else []
        if self._final_epoch is None and all(offset >= self._end_offset for offset in self._offsets.values()):
            self._final_epoch = epoch
        report = {"writer_id": self._writer_id, "round": self._align.round, "epoch": epoch}
        self._send_message(report=report | {"ranges": ranges, "files": files})

    def _stage_file(self, epoch: int, rows: list[dict[str, int]]) -> dict[str, object]:
        layout, round_id = self._align.layout, self._align.round
        schema = pa.schema(
            pa.field(field["name"], pa.int64(), not field["required"], {"PARQUET:field_id": str(field["id"])})
            for field in json.loads(layout.schema_json)["fields"]
        )
        buffer = pa.BufferOutputStream()
        pq.write_table(pa.Table.from_pylist(rows, schema), buffer)
        content = buffer.getvalue()
        suffix = secrets.token_hex(8)
        name = f"{suffix[:2]}/{epoch}-{round_id.term}-{round_id.number}-{self._member_index}-{suffix}.parquet"
        location = f"{layout.data_location}/epochsink/{self._align.job_uuid}/{name}"
        with self._storage.open_output_stream(location.removeprefix("s3://")) as output:
            output.write(content)
        return {"name": name, "size_bytes": content.size, "row_count": len(rows)}
