-- A wrk script that calls random `kv` cells, and prints its result as JSON.
-- Arguments: METHOD CELL_COUNT [SENDER]

local method, cell_count, sender
local sequences = {}

function init(arguments)
    method, cell_count, sender = arguments[1], tonumber(arguments[2]), arguments[3]
    math.randomseed(tonumber(wrk.port))
end

function request()
    local cell_number = math.random(cell_count)
    if sender then
        sequences[cell_number] = (sequences[cell_number] or 0) + 1
        wrk.headers["Cell-Sender"] = sender
        wrk.headers["Cell-Sequence"] = sequences[cell_number]
    end
    local path = "/v1/cells/kv/c" .. cell_number .. "/" .. method
    return wrk.format("POST", path, nil, '{"key":"k","amount":1}')
end

function done(summary, latency)
    print(('{"request_count":%d,"rate":%.0f,"p99_ms":%.1f,"error_count":%d}'):format(
        summary.requests, summary.requests * 1e6 / summary.duration,
        latency:percentile(99) / 1e3, summary.errors.status + summary.errors.timeout))
end
