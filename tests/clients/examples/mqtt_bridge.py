import json
import queue
import sys

from influxdb_client import InfluxDBClient, Point
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException
from paho.mqtt.client import CallbackAPIVersion, Client

trefoil = InfluxDBClient("http://127.0.0.1:5433", token="trefoil:", org="any").write_api(SYNCHRONOUS)
arrived = queue.Queue()
broker = Client(CallbackAPIVersion.VERSION2, "trefoil-bridge", clean_session=False, manual_ack=True)
broker.on_connect = lambda *_: broker.subscribe("wind/+/+", qos=1)
broker.on_message = lambda _client, _data, message: arrived.put(message)
broker.connect("127.0.0.1", 1883)
broker.loop_start()

while True:
    messages, lines = [arrived.get(), *(arrived.get() for _ in range(arrived.qsize()))], []
    for message in messages:
        try:
            (_, turbine, sensor), body = message.topic.split("/"), json.loads(message.payload)
            point = Point("wind").tag("turbine", turbine).field(sensor, float(body["value"]))
            lines.append(point.time(body["time"]).to_line_protocol())
        except (ValueError, KeyError, TypeError) as error:
            print(message.topic, repr(error), file=sys.stderr)
    try:
        trefoil.write("any", record=lines)
    except ApiException as error:
        if error.status not in (400, 422):
            raise
        print(error.message, file=sys.stderr)
    for message in messages:
        broker.ack(message.mid, message.qos)
