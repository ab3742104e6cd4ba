"""The wire's messages. They are loaded from descriptors, since generated code would demand the build's protobuf version."""

from importlib.resources import files
from typing import Any, TypeAlias

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Message: TypeAlias = Any

_pool = descriptor_pool.DescriptorPool()
for _file in descriptor_pb2.FileDescriptorSet.FromString((files("lhstore") / "schema.binpb").read_bytes()).file:
    _pool.Add(_file)

Frame: Any = message_factory.GetMessageClass(_pool.FindMessageTypeByName("lhstore.Frame"))
Request: Any = message_factory.GetMessageClass(_pool.FindMessageTypeByName("lhstore.Request"))
FeedOrder: Any = message_factory.GetMessageClass(_pool.FindMessageTypeByName("lhstore.FeedOrder"))
NoticeList: Any = message_factory.GetMessageClass(_pool.FindMessageTypeByName("lhstore.NoticeList"))
Response: Any = message_factory.GetMessageClass(_pool.FindMessageTypeByName("lhstore.Response"))

OK: int = Response.OK
CONFLICT: int = Response.CONFLICT
ROLLED_BACK: int = Response.ROLLED_BACK
UNDECIDED: int = Response.UNDECIDED
TOO_OLD: int = Response.TOO_OLD
UNSUPPORTED: int = Response.UNSUPPORTED
REFUSED: int = _pool.FindEnumTypeByName("lhstore.Coordinated.Cause").values_by_name["REFUSED"].number
HANDLED: int = _pool.FindEnumTypeByName("lhstore.Coordinated.Cause").values_by_name["HANDLED"].number
REFUSALS: frozenset[int] = frozenset({Response.INVALID, Response.FORBIDDEN, UNSUPPORTED})
